variable "tag" {
  type    = string
  default = "1.27"
}

variable "domains" {
  type    = list(string)
  default = ["maps.example.com", "tiles.example.com"]
}

locals {
  rule = join(" || ", [for domain in var.domains : "Host(`${domain}`)"])
}

job "maps" {
  datacenters = ["north", "south"]
  priority    = 60

  meta {
    team = "routing"
  }

  constraint {
    attribute = "${attr.kernel.name}"
    value     = "linux"
  }

  update {
    max_parallel     = 2
    canary           = 1
    auto_promote     = true
    min_healthy_time = "1m30s"
  }

  group "web" {
    count = 3

    affinity {
      attribute = "${meta.disk}"
      value     = "ssd"
      weight    = 80
    }

    spread {
      attribute = "${meta.rack}"
    }

    network {
      port "http" { to = 80 }
      port "admin-ui" {}
    }

    service {
      name = "maps-web"
      port = "http"
      tags = ["traefik.enable=true", "traefik.http.routers.maps.rule=${local.rule}"]

      check {
        type     = "http"
        path     = "/health"
        interval = "10s"
        timeout  = "2s"

        check_restart {
          limit = 5
          grace = "45s"
        }
      }
    }

    task "migrate" {
      driver = "docker"

      lifecycle {
        hook = "prestart"
      }

      config {
        image   = "example/migrate:2"
        command = "up"
      }
    }

    task "nginx" {
      driver       = "docker"
      kill_signal  = "SIGQUIT"
      kill_timeout = "20s"

      config {
        image   = "nginx:${var.tag}"
        ports   = ["http", "admin-ui"]
        args    = ["--admin=${NOMAD_ADDR_admin-ui}", "--extra", "local/extra.conf"]
        volumes = ["local/conf.d:/etc/nginx/conf.d"]
      }

      env {
        SLOT = "${NOMAD_ALLOC_INDEX}"
        TEAM = "${NOMAD_META_team}"
      }

      template {
        destination   = "local/conf.d/upstream.conf"
        change_mode   = "signal"
        change_signal = "SIGHUP"
        data          = <<-EOT
          upstream tiles {
          {{- range nomadService "tiles" }}
            server {{ .Address }}:{{ .Port }};
          {{- else }}
            server 127.0.0.1:65535;
          {{- end }}
          }
          listen {{ env "NOMAD_PORT_admin_ui" }};
        EOT
      }

      template {
        destination = "secrets/app.env"
        env         = true
        data        = <<EOT
{{ with nomadVar "nomad/jobs/maps" }}PASSWORD={{ .password }}{{ end }}
ADVERTISE="{{ env "NOMAD_IP_http" }}"
EOT
      }

      resources {
        cpu        = 500
        memory     = 256
        memory_max = 1024
      }
    }
  }

  group "tiles" {
    network {
      port "grpc" { static = 9090 }
    }

    volume "data" {
      type      = "host"
      source    = "tile-data"
      read_only = true
    }

    task "server" {
      driver = "exec"

      config {
        command = "/bin/sh"
        args    = ["-c", "exec local/serve --port $NOMAD_PORT_grpc"]
      }

      artifact {
        source = "https://downloads.example.com/serve.tar.gz"

        options {
          checksum = "sha256:0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"
        }
      }

      volume_mount {
        volume      = "data"
        destination = "/data"
      }

      service {
        name = "tiles"
        port = "grpc"
      }
    }
  }
}
