// What all the functions of a chain share: headers, one struct of metadata, the parser and the checksums.

#include <core.p4>
#include <v1model.p4>

typedef bit<48>  Mac;
typedef bit<32>  Ipv4;
typedef bit<128> Ipv6;

const bit<16> TYPE_IPV4    = 0x0800;
const bit<16> TYPE_VLAN    = 0x8100;
const bit<16> TYPE_IPV6    = 0x86dd;
const bit<16> TYPE_MPLS    = 0x8847;
const bit<16> TYPE_SERVICE = 0x88b5;

const bit<8> PROTO_IPV4 = 4;
const bit<8> PROTO_TCP  = 6;
const bit<8> PROTO_UDP  = 17;
const bit<8> PROTO_IPV6 = 41;

const bit<16> PORT_VXLAN = 4789;

const bit<2> NO_TUNNEL = 0;
const bit<2> IP_IN_IP  = 1;
const bit<2> VXLAN     = 2;

header ethernet_t { Mac dst; Mac src; bit<16> type; }
header vlan_t     { bit<3> pcp; bit<1> dei; bit<12> vid; bit<16> type; }
header mpls_t     { bit<20> label; bit<3> tc; bit<1> bottom; bit<8> ttl; }
header service_t  { bit<24> path; bit<8> index; bit<16> context; bit<16> type; }
header udp_t      { bit<16> src; bit<16> dst; bit<16> length; bit<16> checksum; }
header vxlan_t    { bit<8> flags; bit<24> reserved; bit<24> vni; bit<8> spare; }

header ipv4_t {
    bit<4> version; bit<4> ihl; bit<6> dscp; bit<2> ecn; bit<16> length;
    bit<16> id; bit<3> flags; bit<13> offset;
    bit<8> ttl; bit<8> protocol; bit<16> checksum;
    Ipv4 src; Ipv4 dst;
}

header ipv6_t {
    bit<4> version; bit<6> dscp; bit<2> ecn; bit<20> label;
    bit<16> length; bit<8> protocol; bit<8> ttl;
    Ipv6 src; Ipv6 dst;
}

header tcp_t {
    bit<16> src; bit<16> dst; bit<32> seq; bit<32> ack;
    bit<8> offset; bit<8> flags; bit<16> window; bit<16> checksum; bit<16> urgent;
}

struct headers {
    ethernet_t ethernet;
    vlan_t     vlan;
    service_t  service;
    mpls_t     mpls;
    ipv4_t     ipv4;
    ipv6_t     ipv6;
    tcp_t      tcp;
    udp_t      udp;
    vxlan_t    vxlan;
    ethernet_t inner_ethernet;
    ipv4_t     inner_ipv4;
    ipv6_t     inner_ipv6;
    tcp_t      inner_tcp;
    udp_t      inner_udp;
}

struct metadata {
    // The parser sets these, and whoever changes the headers keeps them true.
    bit<2>  tunnel;
    bit<8>  protocol;
    bit<16> src_port;
    bit<16> dst_port;

    // What one function leaves for the next.
    bit<10> vrf;
    bit<12> domain;
    bit<4>  zone;
    bit<2>  service_class;
    bit<3>  queue;
    bit<2>  colour;
    bit<1>  trusted;
    bit<1>  denied;
    bit<1>  sampled;
    bit<12> next_hop;
    bit<10> egress_tunnel;
    bit<16> checksum_delta;

    // Scratch, which each function sets before it reads it.
    bit<16> flow_hash;
    bit<10> src_group;
    bit<10> dst_group;
    bit<12> pool;
    bit<12> backend;
    bit<10> rule;
    Ipv4    new_address;
    bit<16> new_port;
}

// Every function is a control with these parameters. `capacity` scales its tables, and a function that is not
// `careful` relies on its entries, and applies its tables without asking whether a header is there.
#define PACKET     inout headers hdr, inout metadata meta, inout standard_metadata_t std
#define SETTINGS   int capacity, bool careful
#define HAS(which) (!careful || hdr.which.isValid())

parser Parse(packet_in packet, out headers hdr, inout metadata meta, inout standard_metadata_t std) {
    state start {
        packet.extract(hdr.ethernet);
        transition select(hdr.ethernet.type) {
            TYPE_VLAN: vlan;
            TYPE_MPLS: mpls;
            TYPE_IPV4: ipv4;
            TYPE_IPV6: ipv6;
            default:   accept;
        }
    }
    state vlan {
        packet.extract(hdr.vlan);
        transition select(hdr.vlan.type) { TYPE_IPV4: ipv4; TYPE_IPV6: ipv6; default: accept; }
    }
    state mpls {
        packet.extract(hdr.mpls);
        transition select(hdr.mpls.bottom, packet.lookahead<bit<4>>()) {
            (1, 4):  ipv4;
            (1, 6):  ipv6;
            default: accept;
        }
    }
    state ipv4 {
        packet.extract(hdr.ipv4);
        meta.protocol = hdr.ipv4.protocol;
        transition select(hdr.ipv4.ihl, hdr.ipv4.offset, hdr.ipv4.protocol) {
            (5, 0, PROTO_TCP):  tcp;
            (5, 0, PROTO_UDP):  udp;
            (5, 0, PROTO_IPV4): ip_in_ip;
            default:            accept;
        }
    }
    state ipv6 {
        packet.extract(hdr.ipv6);
        meta.protocol = hdr.ipv6.protocol;
        transition select(hdr.ipv6.protocol) { PROTO_TCP: tcp; PROTO_UDP: udp; default: accept; }
    }
    state tcp {
        packet.extract(hdr.tcp);
        meta.src_port = hdr.tcp.src;
        meta.dst_port = hdr.tcp.dst;
        transition accept;
    }
    state udp {
        packet.extract(hdr.udp);
        meta.src_port = hdr.udp.src;
        meta.dst_port = hdr.udp.dst;
        transition select(hdr.udp.dst) { PORT_VXLAN: vxlan; default: accept; }
    }
    state ip_in_ip {
        meta.tunnel = IP_IN_IP;
        transition inner_ipv4;
    }
    state vxlan {
        packet.extract(hdr.vxlan);
        packet.extract(hdr.inner_ethernet);
        meta.tunnel = VXLAN;
        transition select(hdr.inner_ethernet.type) {
            TYPE_IPV4: inner_ipv4;
            TYPE_IPV6: inner_ipv6;
            default:   accept;
        }
    }
    state inner_ipv4 {
        packet.extract(hdr.inner_ipv4);
        transition select(hdr.inner_ipv4.protocol) {
            PROTO_TCP: inner_tcp;
            PROTO_UDP: inner_udp;
            default:   accept;
        }
    }
    state inner_ipv6 {
        packet.extract(hdr.inner_ipv6);
        transition select(hdr.inner_ipv6.protocol) {
            PROTO_TCP: inner_tcp;
            PROTO_UDP: inner_udp;
            default:   accept;
        }
    }
    state inner_tcp {
        packet.extract(hdr.inner_tcp);
        transition accept;
    }
    state inner_udp {
        packet.extract(hdr.inner_udp);
        transition accept;
    }
}

#define SUMMED(ip) {ip.version, ip.ihl, ip.dscp, ip.ecn, ip.length, ip.id, ip.flags, ip.offset, ip.ttl, \
                    ip.protocol, ip.src, ip.dst}

control Verify(inout headers hdr, inout metadata meta) {
    apply {}
}

control Checksums(inout headers hdr, inout metadata meta) {
    apply {
        update_checksum(hdr.ipv4.isValid(), SUMMED(hdr.ipv4), hdr.ipv4.checksum, HashAlgorithm.csum16);
        update_checksum(
            hdr.inner_ipv4.isValid(), SUMMED(hdr.inner_ipv4), hdr.inner_ipv4.checksum, HashAlgorithm.csum16);
    }
}

control Deparse(packet_out packet, in headers hdr) {
    apply { packet.emit(hdr); }
}
