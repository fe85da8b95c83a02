# Four tasks that must run together. Slot 0 collects a number from each of the others.
name: allreduce
type: batch
count: 4
gang: true
resources: {cpu: 100m, memory: 64MiB, ports: [reduce]}
command:
  - python3
  - -uc
  - |
    import os, socket, time
    slot = int(os.environ["TILLER_SLOT"])
    peers = os.environ["TILLER_PEERS_REDUCE"].split(",")
    print("slot", slot, "of", peers)
    if slot == 0:
        server = socket.create_server(("", int(os.environ["TILLER_PORT_REDUCE"])))
        print("sum", sum(int(server.accept()[0].makefile().read()) for _ in peers[1:]))
    else:
        host, port = peers[0].rsplit(":", 1)
        # The tasks are placed together, but slot 0 may not be listening yet.
        while True:
            try:
                with socket.create_connection((host.strip("[]"), int(port))) as connection:
                    connection.sendall(str(slot * slot).encode())
                break
            except ConnectionRefusedError:
                time.sleep(0.1)
