# Scales the job "consumer" to one task for each ITEMS_PER_TASK items in a queue.
# Its token can change nothing but the counts of this namespace's jobs:
#   tiller token create autoscaler --role read --permission scale --namespace default \
#     | tiller secret put autoscaler-token
#   tiller apply examples/autoscaler --var "server=${TILLER_ADDR%%,*}" --var queue_url=URL
name: autoscaler
command: [sh, autoscale.sh]
secrets: {TOKEN: autoscaler-token}
env:
  SERVER: $(var.server)
  # It answers with the queue's length, as a number.
  QUEUE_URL: $(var.queue_url)
  TARGET_JOB: consumer
  ITEMS_PER_TASK: 100
  MIN_COUNT: 1
  MAX_COUNT: 20
  INTERVAL_SECONDS: 2
resources: {cpu: 100m, memory: 32MiB}
files:
  - path: autoscale.sh
    content: |
      count=0
      while sleep "$INTERVAL_SECONDS"; do
        length=$(curl --fail --silent --show-error --max-time 5 "$QUEUE_URL") || continue
        case $length in '' | *[!0-9]*) echo "invalid queue length: $length" >&2; continue ;; esac
        needed=$(((length + ITEMS_PER_TASK - 1) / ITEMS_PER_TASK))
        # It grows at once, and shrinks by one task at a time.
        next=$((needed >= count ? needed : count - 1))
        next=$((next < MIN_COUNT ? MIN_COUNT : next > MAX_COUNT ? MAX_COUNT : next))
        [ "$next" != "$count" ] || continue
        # The token is no argument, which other users of the machine could read.
        echo "Authorization: Bearer $TOKEN" |
          curl --fail-with-body --silent --show-error --max-time 10 --header @- --json "{\"count\": $next}" \
            --write-out '\n' "$SERVER/v1/jobs/$TARGET_JOB/scale?namespace=$TILLER_NAMESPACE" && count=$next
      done
---
# It has no count, so that a deploy keeps the autoscaler's.
name: consumer
command: [sleep, infinity]
resources: {cpu: 10m, memory: 16MiB}
