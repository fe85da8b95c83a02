# The values of $(var.NAME) in the job files. `tiller apply` does not read this file as a job.
algorithm: shortest
