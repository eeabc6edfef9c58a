# Families of programs

## The problem

The compiler carried 6 bytes at most on the workload that it was built against, and refused a third of the
tenants of two others that were known to fit. [A second generator](a-second-generator.md) had been meant to
prevent that. It did not, because it shared the first one's habits: it tested validity before most header
edits, and gave most results a field of their own.

The fuzzer had the same blind spot. A split could bypass an access list: a key on the *copy* of a header field
was replaced by a key on the field, which matches 0 once the parser has stripped the header.

## The fuzzer

The `strange` programs did strip headers in the parser, but never showed it, probably because among twenty widths
a plain copy between equal ones seldom reaches a key. So the `reshaping` programs have few widths, move values
only between equal ones, and keep to a few headers each.

| `reshaping` | seeds that find the bypass in dd0bb7a |
|---|---|
| first draft | 1 of 600 |
| keys and hashes prefer fields that hold a copy, and the parser edits the headers that the program uses | 16 of 400 |

The lesson is that having every construct is not enough. The draws must be correlated, so that a write and a
read meet. The fix covers one case more than was reported: a hash of a copy of a validity bit, which
simple_switch leaves out when the bit is 0.

## The families

Carried bytes on the `medium` preset, 14 programs each, at dd0bb7a with 2 CPU seconds a program. "Whole fields"
is an outside tool's best cuts of the source order, which leaves out validity bits and so is slightly low.

| family | over the budget | worst | sum | whole fields: worst, sum |
|---|---|---|---|---|
| chains | 9 | 100 | 766 | 31, 333 |
| planted | 3 | 54 | 515 | |
| tangled | 0 | 42 | 258 | 27, 188 |
| tangled-guarded | 0 | 15 | 77 | |

**Chains are P4 source, not drawn models.** Drawing the model directly is over ten times faster and needs no
p4c. But p4c's output has a shape that nobody would draw: about four tables in ten have no key, and arguments
pass through temporaries. The price is 7 CPU seconds a program.

One of those temporaries caught us out. The load balancer first hashed the IPv4 and the IPv6 source together,
trusting the hash to leave out the absent one. The outputs of 7 programs in 14 then depended on what an earlier
packet had left in the absent header of a stock simple_switch. With one hash for each version, all 7,320
vectors of `kestrel` agree with it.

**Entries are learnt, not drawn.** The modular family draws entries and packets from small shared domains,
which needs the generator to understand each table. That cannot work for P4 that p4c compiled. The learner
watches flows miss and adds rows. It never adds one that an earlier flow's key would match, so one pass
settles everything. It keeps no state between versions: a row is a function of the seed, the table and the key.

**The first planted programs were too easy.** With lookups alone, the search found all 14 answers in 1.5 s,
while the source order was over the budget on all of them. They tested the search, and the search was not what
was wrong. With sums, and with header fields toggled in place, it was up to 12 bytes above the answer and
refused 3. The answer is verified by segments written by hand, since one emitted by the compiler would be only
as good as the compiler.

**Our tangled programs are milder** than the outside ones that they imitate, of which a third were refused.
They show the same threefold gap between the bare and the guarded form, and we did not tune them further.

## Details that workloads.md leaves out

These hold as of 0.7.0.

### Chains

This family needs `p4c-bm2-ss` on PATH, and `kestrel` takes about ten minutes of CPU time. Each program's P4
lies beside its JSON in `programs/`. The functions are in `src/tasuki/workload/families/chains/p4`:

| file | functions |
|---|---|
| `frame.p4` | The headers, the one struct of metadata that all share, the parser and the checksums. |
| `tunnels.p4` | VLAN and MPLS removal, the ends of VXLAN and IP-in-IP tunnels, a service header. |
| `translation.p4` | Source and destination NAT, IPv6 prefix translation, NAT64, a load balancer. |
| `policy.p4` | Classifier, zone firewall, access lists, source guard, policer, sketch, router. |
| `egress.p4` | MAC rewriting, remarking, port filters, VXLAN and IPv6 encapsulation, tags and labels. |

A chain uses a function any number of times, some of them behind tests of the metadata. A third of the authors
always test a header's validity before they use it, a third never do, and the rest do in most functions. An
edit gives a few tables new entries, or adds, removes or resizes a function.

To add a function, write a control like the others and give it a weight in `chains/__init__.py`. Its entries
are learnt from the flows, by the names of its parameters: see `families/learning.py`.

### Planted answers

`programs/NAME.v1.answer.json` has the answer's `carried_bytes`, the tables of its `segments`, and a `route`.
The generator writes those segments itself, with no help from the compiler. It packs each into a switch, runs
the packets through the chain, and stops if any of that fails. The answer is a split that exists, and a
compiler may beat it slightly.

Half of the answers use the whole budget, and seven in ten every stage of every switch. `max_hops` is the
number of segments, or one more where the fabric has no path of exactly that length. `route` is then such a
path, which shares no switch with another tenant's. A tenant for whom none is left has no `max_hops`. Room for
the second copies is not planted. Only entries are edited.

### Planted placements

The presets `planted-clos` and `planted-wan` mix four switch models, one of which only forwards. Tenants are added until
half of the scarcest resource is taken. Each is split for a model drawn at random, and given random hosts and paths, with
no help from the placer. Every link is then sized at twice its planted load, or twice the median load if that is more.
So the first versions are known to fit together, and any refusal of one is wrong. Edits grow the programs a little.

`workload.plant` does the same for any fabric, and can also tighten `max_hops` and `route_entries`.
