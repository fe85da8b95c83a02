# One HAProxy for every job that is exported to this namespace. See docs/ingress.md.
name: haproxy
command: [/usr/sbin/haproxy, -W, -db, -f, haproxy.cfg]
resources:
  cpu: "1"
  ports: [http]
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
        # A reload does not close an idle connection on which a request may be arriving.
        option idle-close-on-response
        timeout connect 5s
        timeout client 30s
        timeout server 30s
      frontend http
        bind "${TILLER_WORKER_ADDRESS}:${TILLER_PORT_HTTP}"
      {{#routes}}
        use_backend {{id}} if { hdr(host),host_only -i {{host}} } { path_beg {{path}} }
      {{/routes}}
      {{#exports}}
      backend {{id}}
        {{#tagged.balance=leastconn}}
        balance leastconn
        {{/tagged.balance=leastconn}}
        {{#tasks}}
        server t{{task_id}} {{address}}:{{port}}
        {{/tasks}}
      {{/exports}}
