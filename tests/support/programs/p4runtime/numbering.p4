// Numbers its packets in a register, counts them twice, and tells its controller of strangers in both ways.
// Build: p4c-bm2-ss numbering.p4 -o numbering.json --p4runtime-files numbering.p4info.txtpb
#include <core.p4>
#include <v1model.p4>

const bit<9> CPU_PORT = 255;

header frame_t { bit<48> address; bit<32> number; bit<32> serial; }
struct headers_t { frame_t frame; }
struct metadata_t {}
struct stranger_t { bit<48> address; bit<9> port; }

parser Parse(packet_in packet, out headers_t h, inout metadata_t m, inout standard_metadata_t standard) {
    state start { packet.extract(h.frame); transition accept; }
}

control ingress(inout headers_t h, inout metadata_t m, inout standard_metadata_t standard) {
    direct_counter(CounterType.packets_and_bytes) hits;
    counter(4, CounterType.packets_and_bytes) by_port;

    action known() { standard.egress_spec = 2; }
    action stranger() {
        digest<stranger_t>(1, {h.frame.address, standard.ingress_port});
        standard.egress_spec = CPU_PORT;
    }
    table hosts {
        key = { h.frame.address: exact; }
        actions = { known; stranger; }
        const default_action = stranger;
        counters = hits;
        size = 64;
    }

    apply {
        by_port.count((bit<32>) standard.ingress_port);
        hosts.apply();
    }
}

control egress(inout headers_t h, inout metadata_t m, inout standard_metadata_t standard) {
    register<bit<32>>(1000) numbers;

    apply {
        if (standard.egress_port == 2) {
            numbers.read(h.frame.number, 777);
            numbers.write(777, h.frame.number + 1);
        }
    }
}

control NoChecksums(inout headers_t h, inout metadata_t m) { apply {} }
control Deparse(packet_out packet, in headers_t h) { apply { packet.emit(h.frame); } }

V1Switch(Parse(), NoChecksums(), ingress(), egress(), NoChecksums(), Deparse()) main;
