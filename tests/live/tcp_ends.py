"""What runs on the hosts of `real_hosts`. Each prints a line when it is ready, and ends with its input."""

import json
import random
import select
import socket
import socketserver
import sys
import threading

CHUNK_BYTES, PAUSE_S = 5000, 0.01
WEB_PORT = 80


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(1 << 16):
            self.request.sendall(data)


def echo(port):
    with socketserver.ThreadingTCPServer(("", int(port)), Echo) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        print(flush=True)
        sys.stdin.read()
        server.shutdown()


def stream(address):
    """Sends 4 Mbit/s without waiting for the echo, from a line of input until the input ends.

    It is ready once full packets have gone both ways, so that both hosts know the path's MTU.
    """
    with socket.create_connection((address, WEB_PORT)) as peer, peer.makefile("rb") as replies:
        peer.sendall(bytes(CHUNK_BYTES))
        replies.read(CHUNK_BYTES)
        print(flush=True)
        sys.stdin.readline()
        sent, echoed = bytearray(), []
        reader = threading.Thread(target=lambda: echoed.append(replies.read()))
        reader.start()
        while not select.select([sys.stdin], [], [], PAUSE_S)[0]:
            peer.sendall(chunk := random.randbytes(CHUNK_BYTES))
            sent += chunk
        peer.shutdown(socket.SHUT_WR)
        reader.join()
    print(json.dumps({"sent_bytes": len(sent), "intact": echoed == [sent]}))


def speak(port):
    with socket.create_server(("", int(port))) as server:
        print(flush=True)
        with server.accept()[0] as peer:
            peer.sendall(sys.stdin.buffer.read())


def hear(address):
    with socket.create_connection(tuple(address.split(":"))) as peer:
        print(flush=True)
        sys.stdin.read()
        peer.settimeout(30)
        print(peer.recv(100).decode(), end="")


if __name__ == "__main__":
    {"echo": echo, "stream": stream, "speak": speak, "hear": hear}[sys.argv[1]](sys.argv[2])
