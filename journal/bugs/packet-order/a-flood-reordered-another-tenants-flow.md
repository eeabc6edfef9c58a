# One tenant's flood reordered another's flow, at its register too

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** Beside a flood of eight ports, 6 to 8% of another tenant's flow came behind later packets, with `late` at 0.

**Cause.** A busy port turns from its plain socket to one for trains, and the guard turns all ports back once any such socket is a quarter full. The rack read the socket for trains first, and relied on having emptied the plain one when trains began. Under a flood the guard was faster, so the plain socket had datagrams from both before and after the trains.

**Fix.** The datapath reads a port's two sockets as one, by the kernel's timestamps, which the policer already had. It reads a batch of the plain socket, then looks at the other's first stamp, and keeps what is younger until the trains have entered. So no step depends on being quick.

| option | why not |
|---|---|
| Empty the plain socket sooner | A process can lose its core between any two calls. |
| A third socket to turn back to | Exact too, but 128 more sockets and a new format for a rack's successor. |
| Look at each datagram's stamp before reading it | Three system calls a datagram, just when the rack is behind. |

**Test.** `test_a_port_that_turns_to_trains_and_back…` in `tests/emulator/datapath/test_datapath.py`.

**Cost.** One more system call for each batch of a port that has taken trains. If the wall clock is set back in the very moment in which a port with a backlog turns, that backlog can still be reordered.
