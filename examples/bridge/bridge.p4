// A learning switch. It tells its controller of each new sender by a digest, and floods what it has no port for.
//   p4c-bm2-ss bridge.p4 -o bridge.json --p4runtime-files bridge.p4info.txtpb
#include <core.p4>
#include <v1model.p4>

const bit<16> ALL_PORTS = 1;  // a multicast group

header ethernet_t { bit<48> destination; bit<48> source; bit<16> ether_type; }

struct headers_t { ethernet_t ethernet; }
struct metadata_t {}
struct newcomer_t { bit<48> address; bit<9> port; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.ethernet); transition accept; }
}

control Bridge(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    action report() { digest<newcomer_t>(1, {hdr.ethernet.source, standard.ingress_port}); }
    action forward(bit<9> port) { standard.egress_spec = port; }
    action flood() { standard.mcast_grp = ALL_PORTS; }

    // A host that has moved misses too, since its port is part of the key.
    table senders {
        key = { hdr.ethernet.source: exact; standard.ingress_port: exact; }
        actions = { NoAction; @defaultonly report; }
        const default_action = report;
        support_timeout = true;
        size = 4096;
    }

    table hosts {
        key = { hdr.ethernet.destination: exact; }
        actions = { forward; @defaultonly flood; }
        const default_action = flood;
        size = 4096;
    }

    apply {
        senders.apply();
        hosts.apply();
    }
}

control NeverBack(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    apply {
        if (standard.egress_port == standard.ingress_port) {
            mark_to_drop(standard);
        }
    }
}

control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }

control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr.ethernet); } }

V1Switch(Parse(), NoChecksums(), Bridge(), NeverBack(), NoChecksums(), Deparse()) main;
