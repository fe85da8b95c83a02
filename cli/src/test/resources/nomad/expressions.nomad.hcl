variables {
  sizes = { small = 1, large = 4 }
  ports = ["a", "b"]
}

locals {
  total = local.double + 1
  double = 2 * var.sizes["large"]
  users = [{ name = "x", id = 1 }, { name = "y", id = 2 }]
}

job "expressions" {
  type = "batch"

  periodic {
    crons            = ["@daily"]
    prohibit_overlap = true
    time_zone        = "Europe/Berlin"
  }

  group "run" {
    count = 10 - 4 - 3

    restart {
      attempts = 1
      delay    = "5s"
      mode     = "fail"
    }

    network {
      dynamic "port" {
        for_each = var.ports
        labels   = [port.value]

        content {
          static = 7000 + port.key
        }
      }
    }

    task "run" {
      driver = "exec"

      config {
        command = "true"
      }

      env = {
        PRECEDENCE = 2 * 3 + 4 * 5 - -1
        LOGIC      = 1 < 2 && !false || 3 % 2 == 0
        CHOICE     = local.total == 8 ? "eight" : local.total == 9 ? "nine" : "other"
        FIRST      = true ? "a" : false ? "b" : "c"
        FRACTION   = 10 / 4
        ESCAPES    = "a\tb \"c\" \\n \u00e9 $${HOME} %%{x} 100% $1 end$"
        PERCENT    = "50%"
        SPLAT      = join(",", local.users[*].name)
        OBJECT     = jsonencode({ for user in local.users : user.name => user.id if user.id > 0 })
        FORMAT     = format("%s-%03d", upper("x"), 7)
        LOOKUP     = lookup(var.sizes, "medium", 2)
        TRY        = try(local.users[5].name, "none")
        DIRECTIVE  = "%{for index, name in var.ports}%{if index > 0}, %{endif}${name}%{endfor}"
        TEXT       = trimspace(replace(substr(" hello world", 0, 6), "l", "L"))
        "a.dotted" = "010"
        HEREDOC    = <<-END
          one ${local.total}
            two $HOME THE END

          three \n \u0041
        END
        LINES      = <<END
%{for port in var.ports~}
port ${port}
%{endfor~}
done
END
      }
    }
  }
}
