// Headers, parsing and the IPv4 checksum, shared by the examples.
// A program defines `metadata` and then includes this file.

typedef bit<48> Mac;
typedef bit<32> Address;
typedef bit<9>  Port;

const bit<16> TYPE_IPV4  = 0x0800;
const bit<16> TYPE_ARP   = 0x0806;
#ifdef PARSE_STAMPS
const bit<16> TYPE_STAMP = 0x88b5;  // IEEE 802's EtherType for local experiments
#endif

const bit<8> PROTO_ICMP = 1;
const bit<8> PROTO_TCP  = 6;
const bit<8> PROTO_UDP  = 17;

header ethernet_t {
    Mac     dst;
    Mac     src;
    bit<16> ether_type;
}

// What telemetry.p4 puts between Ethernet and IP.
header stamp_t {
    bit<32> sequence;
    bit<12> from_site;
    bit<12> to_site;
    bit<8>  application;
    bit<16> ether_type;
}

header arp_t {
    bit<48> format;
    bit<16> operation;
    Mac     sender_mac;
    Address sender;
    Mac     target_mac;
    Address target;
}

header ipv4_t {
    bit<4>  version;
    bit<4>  ihl;
    bit<6>  dscp;
    bit<2>  ecn;
    bit<16> length;
    bit<16> id;
    bit<3>  flags;
    bit<13> offset;
    bit<8>  ttl;
    bit<8>  protocol;
    bit<16> checksum;
    Address src;
    Address dst;
}

header icmp_t {
    bit<8>  kind;
    bit<8>  code;
    bit<16> checksum;
    bit<16> id;
    bit<16> sequence;
}

// TCP and UDP begin alike, so one key serves both.
header ports_t {
    bit<16> src;
    bit<16> dst;
}

header tcp_t {
    bit<32> sequence;
    bit<32> acknowledged;
    bit<8>  offset;
    bit<8>  flags;
    bit<16> window;
    bit<16> checksum;
    bit<16> urgent;
}

header udp_t {
    bit<16> length;
    bit<16> checksum;
}

struct headers {
    ethernet_t ethernet;
    stamp_t    stamp;
    arp_t      arp;
    ipv4_t     ipv4;
    icmp_t     icmp;
    ports_t    ports;
    tcp_t      tcp;
    udp_t      udp;
}

parser Parse(packet_in packet, out headers hdr, inout metadata meta, inout standard_metadata_t std) {
    state start {
        packet.extract(hdr.ethernet);
        transition select(hdr.ethernet.ether_type) {
            TYPE_IPV4:  ipv4;
            TYPE_ARP:   arp;
#ifdef PARSE_STAMPS
            TYPE_STAMP: stamp;
#endif
            default:    accept;
        }
    }
#ifdef PARSE_STAMPS
    state stamp {
        packet.extract(hdr.stamp);
        transition select(hdr.stamp.ether_type) {
            TYPE_IPV4: ipv4;
            default:   accept;
        }
    }
#endif
    state arp {
        packet.extract(hdr.arp);
        transition accept;
    }
    state ipv4 {
        packet.extract(hdr.ipv4);
        // Behind options, and in a later fragment, the next bytes are no transport header.
        transition select(hdr.ipv4.ihl, hdr.ipv4.offset, hdr.ipv4.protocol) {
            (5, 0, PROTO_ICMP): icmp;
            (5, 0, PROTO_TCP):  tcp;
            (5, 0, PROTO_UDP):  udp;
            default:            accept;
        }
    }
    state icmp {
        packet.extract(hdr.icmp);
        transition accept;
    }
    state tcp {
        packet.extract(hdr.ports);
        packet.extract(hdr.tcp);
        transition accept;
    }
    state udp {
        packet.extract(hdr.ports);
        packet.extract(hdr.udp);
        transition accept;
    }
}

control Verify(inout headers hdr, inout metadata meta) {
    apply {}
}

control NoEgress(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    apply {}
}

control Checksum(inout headers hdr, inout metadata meta) {
    apply {
        update_checksum(
            hdr.ipv4.isValid() && hdr.ipv4.ihl == 5,
            {hdr.ipv4.version, hdr.ipv4.ihl, hdr.ipv4.dscp, hdr.ipv4.ecn, hdr.ipv4.length, hdr.ipv4.id,
             hdr.ipv4.flags, hdr.ipv4.offset, hdr.ipv4.ttl, hdr.ipv4.protocol, hdr.ipv4.src, hdr.ipv4.dst},
            hdr.ipv4.checksum, HashAlgorithm.csum16);
    }
}

control Deparse(packet_out packet, in headers hdr) {
    apply {
        packet.emit(hdr);
    }
}
