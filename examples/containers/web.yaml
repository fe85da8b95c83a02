# nginx behind HAProxy. An update of "web" fails no request.
name: web
image: docker.io/library/nginx:1.27
count: 2
resources: {cpu: 500m, ports: [{name: http, to: 80}]}
health_check: {type: http}
update: {max_surge: 1, min_healthy: 1s}
# A task leaves the proxy's upstreams first, and then finishes its requests.
shutdown_delay: 3s
stop_signal: SIGQUIT
---
name: proxy
image: docker.io/library/haproxy:3.0
command: [haproxy, -W, -f, /task/haproxy.cfg]
resources: {cpu: "1", ports: [http]}
health_check: {type: tcp}
stop_signal: SIGUSR1
files:
  - path: haproxy.cfg
    on_change: SIGUSR2
    template: |
      global
        maxconn 1000
        nbthread 1
      defaults
        mode http
        timeout connect 5s
        timeout client 30s
        timeout server 30s
      listen web
        bind ":${TILLER_PORT_HTTP}"
      {{#services.web}}
        server task-{{task_id}} {{address}}:{{ports.http}}
      {{/services.web}}
