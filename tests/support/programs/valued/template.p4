// __init__.py fills in each name that begins with a dollar sign.
#include <core.p4>
#include <v1model.p4>

enum $kind E {
    $members
}
const bit<8> CONSTANT = $constant;

header h_t { bit<8> a; bit<8> b; }
struct headers_t { h_t h; }
struct metadata_t { E e; bit<8> n; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.h); transition accept; }
}

control In(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    action mark(bit<8> b) { hdr.h.b = b; }
    table t { key = { $key: exact @name("k"); } actions = { mark; } }
    table u { key = { meta.n: exact @name("k"); } actions = { mark; } }
    apply {
        $uses
        if (hdr.h.b == 1) { meta.n = CONSTANT; }
        if (hdr.h.b == 2) { meta.n = (bit<8>) ($kind) E.C; }
        t.apply();
        u.apply();
    }
}

control Out(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) { apply {} }
control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }
control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr.h); } }
V1Switch(Parse(), NoChecksums(), In(), Out(), NoChecksums(), Deparse()) main;
