# A forbidden sender filled a tenant's socket

**How it showed.** By reading, and then in a test: a forbidden datagram was cut to nothing, but queued in the socket of the port that
it named. A flood would fill that socket, and its backlog would be blamed on the tenant.

**Cause.** The program that picks a socket looked only at the VNI.

**Fix.** It also checks the sender, and picks the shared socket for a forbidden one. Each socket's filter still does the cutting.

**Test.** `test_a_forbidden_sender_takes_no_room_in_a_tenants_socket` in `tests/emulator/node/test_hosts.py`.

**Cost.** The rules are evaluated twice for each datagram. Rules too long for one kernel program are left to the filters.

**Found by.** Following the reviews' leads, or mending their finds.
