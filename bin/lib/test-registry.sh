#!/bin/bash
# Runs an image registry on loopback for tests, with images built from this machine's programs.
# Usage: test-registry.sh DIRECTORY PORT IMAGE...
# Once the images are pushed, it writes DIRECTORY/auth.json, and each image's digest to
# DIRECTORY/IMAGE.digest, and prints "ready". It ends when its standard input does.
set -euo pipefail
directory=$1 registry=127.0.0.1:$2
shift 2
cd "$directory"
export PATH=$PATH:/usr/sbin:/sbin REGISTRY_AUTH_FILE=$directory/auth.json

# The bcrypt hash of "secret".
echo 'tester:$2y$04$abcdefghijklmnopqrstuu2r9OfJnfCsdneAXAGHnS4UpFFP8WIrW' >htpasswd
cat >registry.yaml <<END
version: 0.1
log: {level: error, accesslog: {disabled: true}}
http: {addr: "$registry"}
storage: {filesystem: {rootdirectory: storage}}
auth: {htpasswd: {realm: test, path: htpasswd}}
END
setpriv --pdeathsig KILL env -u REGISTRY_AUTH_FILE docker-registry serve registry.yaml >registry.log 2>&1 &
echo "{\"auths\": {\"$registry\": {\"auth\": \"$(printf tester:secret | base64)\"}}}" >auth.json

# Copies programs or libraries, and the libraries that they need, to the root directory $1.
copy_programs() {
  { printf '%s\n' "${@:2}" && ldd "${@:2}" | grep -o '/[^ :]*'; } | sort -u |
    xargs cp --parents --dereference --target-directory "$1"
}

until curl --silent --output /dev/null "$registry"; do
  kill -0 $! 2>/dev/null || { cat registry.log && exit 1; }
  sleep 0.05
done
umoci init --layout layers
for image; do
  root=root-$image
  mkdir -p "$root"/{bin,etc,tmp,srv}
  chmod 1777 "$root/tmp"
  cp "$(command -v busybox)" "$root/bin"
  for applet in $(busybox --list | grep -vx busybox); do ln -s busybox "$root/bin/$applet"; done
  printf '%s\n' root:x:0:0::/root:/bin/sh app:x:101:102::/srv:/bin/sh >"$root/etc/passwd"
  printf '%s\n' root:x:0: app:x:102: >"$root/etc/group"
  echo "$image" >"$root/etc/image"
  options=(--config.env=FROM_IMAGE=yes)
  copy_options=()
  case $image in
    tools) options+=(--config.entrypoint=cat --config.cmd=/etc/image) ;;
    app) options+=(--config.user=app --config.workingdir=/srv) ;;
    no-shell) rm "$root/bin/sh" ;;
    root-directory) options+=(--config.user=app --config.workingdir=/ --config.env=HOME=/tmp) ;;
    unusual)
      mv "$root/etc/passwd" "$root/etc/image-users"
      ln -s /etc/image-users "$root/etc/passwd"
      options+=(--config.entrypoint= --config.cmd=pwd --config.workingdir=srv)
      ;;
    links)
      ln -s "$directory" "$root/outside"
      ln -s ../../../../../../../../../srv "$root/etc/up"
      ln -s /var/lib/app/data "$root/data"
      ;;
    shell-entrypoint) options+=(--config.entrypoint={sh,-c}) ;;
    groups) echo ssl:x:103:app >>"$root/etc/group" ;;
    declared-volumes) options+=(--config.volume={/data,/var/lib/db/,/../../outside,/etc,/tmp}) ;;
    missing-user) options+=(--config.user=missing) ;;
    large-id) options+=(--config.user=1000650000:70000) ;;
    other-architecture) options+=(--architecture=mips) ;;
    stop-signal)
      echo 'for s in TERM WINCH; do trap "echo $s; exit" $s; done; touch ready; while :; do usleep 50000; done' >"$root/run.sh"
      options+=(--config.stopsignal=SIGWINCH --config.cmd={sh,/run.sh})
      ;;
    zstd) copy_options=(--dest-compress-format=zstd) ;;
    file-capability) [[ $EUID != 0 ]] || setcap cap_net_bind_service,cap_net_raw+ep "$root/bin/busybox" ;;
    # These behave like the public images of the same names.
    nginx*)
      copy_programs "$root" "$(command -v nginx)"
      mkdir -p "$root"/{etc/nginx,var/lib/nginx,run}
      echo "user app app; daemon off; events {}
        http { access_log /dev/stdout; server { listen 80; return 200 $image; } }" >"$root/etc/nginx/nginx.conf"
      cat >"$root/entrypoint.sh" <<'END'
for script in /entrypoint.d/*.sh; do [ ! -x "$script" ] || "$script"; done
exec "$@"
END
      options+=(--config.entrypoint={sh,-e,/entrypoint.sh} --config.cmd=nginx)
      ;;
    redis)
      copy_programs "$root" "$(command -v redis-server)" "$(command -v setpriv)"
      mkdir "$root/data"
      cat >"$root/entrypoint.sh" <<'END'
case $1 in -* | *.conf) set -- redis-server "$@" ;; esac
if [ "$(id -u)" = 0 ]; then
  find . ! -user app -exec chown app {} +
  exec /usr/bin/setpriv --reuid app --regid app --clear-groups "$@"
fi
exec "$@"
END
      options+=(--config.entrypoint={sh,-e,/entrypoint.sh} --config.cmd=redis-server --config.workingdir=/data)
      ;;
    haproxy)
      copy_programs "$root" "$(command -v haproxy)"
      options+=(--config.user=app --config.workingdir=/srv)
      ;;
    postgres)
      programs=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1)
      copy_programs "$root" "$programs"/{postgres,initdb,pg_isready} "${programs%bin}"lib/{plpgsql,dict_snowball}.so
      cp --parents --recursive /usr/share/postgresql /usr/share/zoneinfo/Etc "$root"
      mkdir -p "$root/var/lib/postgresql/data"
      cat >"$root/start.sh" <<'END'
chown app "$PGDATA"
[ -s "$PGDATA/PG_VERSION" ] || su app -c 'echo "$POSTGRES_PASSWORD" >/tmp/password &&
  initdb --username=postgres --pwfile=/tmp/password --auth=scram-sha-256 --no-locale --no-sync &&
  echo host all all all scram-sha-256 >>"$PGDATA/pg_hba.conf" &&
  for file in /initdb.d/*.sql; do [ ! -f "$file" ] || postgres --single postgres <"$file"; done'
exec su app -c 'exec "$@" -h 0.0.0.0 -k /tmp' -- sh "$@"
END
      options+=(--config.entrypoint={sh,-e,/start.sh} --config.cmd=postgres --config.env={PGDATA=/var/lib/postgresql/data,"PATH=/bin:$programs"})
      ;;
  esac
  chmod -R go+rX "$root"
  umoci new --image "layers:$image"
  umoci --log=error insert --rootless --image "layers:$image" "$root" /
  if [[ $image == implicit-directory ]]; then
    tar --create --file layer.tar --owner=0 --group=0 --directory "$root" --transform s/etc/implicit/ etc/image
    umoci raw add-layer --image "layers:$image" layer.tar
  fi
  umoci config --image "layers:$image" "${options[@]}"
  skopeo copy --quiet "${copy_options[@]}" --dest-tls-verify=false --digestfile "$image.digest" \
    "oci:layers:$image" "docker://$registry/test/$image:latest"
  if [[ $image == docker-layer-type ]]; then
    skopeo inspect --raw "oci:layers:$image" |
      sed 's/vnd.oci.image.layer.v1.tar+gzip/vnd.docker.image.rootfs.diff.tar.gzip/g' >manifest.json
    curl --silent --show-error --fail --user tester:secret --upload-file manifest.json \
      --header 'Content-Type: application/vnd.oci.image.manifest.v1+json' "$registry/v2/test/$image/manifests/latest"
    printf sha256:%.64s "$(sha256sum manifest.json)" >"$image.digest"
  fi
done
echo ready
read -r _ || true
