# PostgreSQL, whose rows outlast updates and restarts. First: tiller secret put database-password
name: database
image: docker.io/library/postgres:17
secrets: {POSTGRES_PASSWORD: database-password}
volumes: [{name: data, path: /var/lib/postgresql/data}]
resources: {cpu: "1", memory: 512MiB, ports: [{name: sql, to: 5432}]}
health_check: {type: command, command: [pg_isready, --host, 127.0.0.1], interval: 10s, timeout: 5s}
# PostgreSQL's fast shutdown.
stop_signal: SIGINT
stop_timeout: 1m
