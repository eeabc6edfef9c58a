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
