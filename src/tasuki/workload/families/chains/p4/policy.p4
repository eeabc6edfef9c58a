// Functions that judge, count and steer packets, and leave the headers nearly alone.

// Sorts traffic into classes and queues: by its own marking from a trusted port, and otherwise by rules.
control Classify(PACKET)(SETTINGS) {
    bit<6> dscp;

    action set_class(bit<2> service_class, bit<3> queue) {
        meta.service_class = service_class;
        meta.queue = queue;
    }
    action set_application(bit<10> application) { meta.rule = application; }

    table markings { key = { dscp: exact; } actions = { set_class; } size = 256; }
    table applications {
        key = { meta.protocol: ternary; meta.dst_port: range; }
        actions = { set_application; }
        size = capacity;
    }
    table classes {
        key = { meta.domain: ternary; meta.rule: ternary; }
        actions = { set_class; }
        size = capacity;
    }
    apply {
        if (meta.trusted == 1) {
            dscp = hdr.ipv4.isValid() ? hdr.ipv4.dscp : hdr.ipv6.dscp;
            markings.apply();
        } else if (applications.apply().hit) {
            classes.apply();
        }
    }
}

// A firewall between zones, with rules on groups of addresses.
control Filter(PACKET)(SETTINGS) {
    counter(1024, CounterType.packets) hits;

    action from_group(bit<10> group, bit<4> zone) {
        meta.src_group = group;
        meta.zone = zone;
    }
    action to_group(bit<10> group) { meta.dst_group = group; }
    action permit(bit<10> rule) { meta.rule = rule; }
    action inspect(bit<10> rule) { meta.rule = rule; }
    action deny() { meta.denied = 1; }
    action sample() { meta.sampled = 1; }

    table sources4 { key = { hdr.ipv4.src: lpm; } actions = { from_group; } size = 2 * capacity; }
    table sources6 { key = { hdr.ipv6.src: lpm; } actions = { from_group; } size = capacity; }
    table destinations4 { key = { hdr.ipv4.dst: lpm; } actions = { to_group; } size = 2 * capacity; }
    table destinations6 { key = { hdr.ipv6.dst: lpm; } actions = { to_group; } size = capacity; }
    table rules {
        key = {
            meta.zone: ternary; meta.src_group: ternary; meta.dst_group: ternary;
            meta.protocol: ternary; meta.dst_port: range;
        }
        actions = { permit; inspect; deny; }
        size = 2 * capacity;
    }
    table flags {
        key = { meta.rule: exact; hdr.tcp.flags: ternary; }
        actions = { sample; deny; }
        size = 512;
    }
    apply {
        meta.src_group = 0;
        meta.dst_group = 0;
        if (HAS(ipv4)) {
            sources4.apply();
            destinations4.apply();
        }
        if (HAS(ipv6)) {
            sources6.apply();
            destinations6.apply();
        }
        switch (rules.apply().action_run) {
            permit:  { hits.count((bit<32>) meta.rule); }
            inspect: { if (HAS(tcp)) { flags.apply(); } }
        }
    }
}

// Flat access lists, which drop at once.
control ListAccess(PACKET)(SETTINGS) {
    direct_counter(CounterType.packets_and_bytes) hits4;
    direct_counter(CounterType.packets_and_bytes) hits6;

    action permit() {}
    action set_queue(bit<3> queue) { meta.queue = queue; }
    action deny() { mark_to_drop(std); exit; }

    table list4 {
        key = {
            meta.domain: ternary; hdr.ipv4.src: ternary; hdr.ipv4.dst: ternary;
            meta.protocol: ternary; meta.src_port: ternary; meta.dst_port: ternary;
        }
        actions = { permit; set_queue; deny; }
        counters = hits4;
        size = capacity;
    }
    table list6 {
        key = {
            meta.domain: ternary; hdr.ipv6.src: ternary; hdr.ipv6.dst: ternary;
            meta.protocol: ternary; meta.dst_port: ternary;
        }
        actions = { permit; set_queue; deny; }
        counters = hits6;
        size = 512;
    }
    apply {
        if (hdr.ipv6.isValid()) {
            list6.apply();
        } else if (HAS(ipv4)) {
            list4.apply();
        }
    }
}

// Trusts a packet whose source address is bound to its station, and checks the others against the routes.
control GuardSources(PACKET)(SETTINGS) {
    action bound() { meta.trusted = 1; }
    action reachable(bit<4> zone) {
        meta.trusted = 0;
        meta.zone = zone;
    }
    action deny() { meta.denied = 1; }

    table bindings4 {
        key = { meta.domain: exact; hdr.ethernet.src: exact; hdr.ipv4.src: exact; }
        actions = { bound; }
        size = 8 * capacity;
    }
    table bindings6 {
        key = { meta.domain: exact; hdr.ethernet.src: exact; hdr.ipv6.src: exact; }
        actions = { bound; }
        size = 4 * capacity;
    }
    table reverse4 {
        key = { meta.vrf: exact; hdr.ipv4.src: lpm; }
        actions = { reachable; deny; }
        size = 2 * capacity;
    }
    table reverse6 {
        key = { meta.vrf: exact; hdr.ipv6.src: lpm; }
        actions = { reachable; deny; }
        size = capacity;
    }
    apply {
        if (hdr.ipv6.isValid()) {
            if (bindings6.apply().miss) { reverse6.apply(); }
        } else if (HAS(ipv4)) {
            if (bindings4.apply().miss) { reverse4.apply(); }
        }
    }
}

// Meters traffic, and remarks it by its colour.
control Police(PACKET)(SETTINGS) {
    meter(1024, MeterType.bytes) rates;

    action measure(bit<10> index) { rates.execute_meter((bit<32>) index, meta.colour); }
    action remark(bit<6> dscp) {
        hdr.ipv4.dscp = dscp;
        hdr.ipv6.dscp = dscp;
    }
    action demote(bit<3> queue) { meta.queue = queue; }
    action deny() { meta.denied = 1; }

    table policers {
        key = { meta.domain: exact; meta.service_class: exact; }
        actions = { measure; }
        size = capacity;
    }
    table treatments {
        key = { meta.colour: exact; meta.queue: exact; }
        actions = { remark; demote; deny; }
        size = 256;
    }
    apply {
        if (policers.apply().hit) {
            treatments.apply();
        }
    }
}

// Counts the packets of heavy senders, whom a count-min sketch finds. The packet leaves as it would have.
control Monitor(PACKET)(SETTINGS) {
    register<bit<32>>(8 * capacity) first_row;
    register<bit<32>>(8 * capacity) second_row;
    counter(1024, CounterType.packets_and_bytes) heavy;
    bit<32> cell;
    bit<32> first;
    bit<32> second;

    action watch(bit<10> account) { meta.rule = account; }
    action count_first() {
        hash(cell, HashAlgorithm.crc16, 32w0, {hdr.ipv4.src, hdr.ipv6.src}, (bit<32>) (8 * capacity));
        first_row.read(first, cell);
        first_row.write(cell, first + 1);
    }
    action count_second() {
        hash(cell, HashAlgorithm.crc32, 32w0, {hdr.ipv4.src, hdr.ipv6.src}, (bit<32>) (8 * capacity));
        second_row.read(second, cell);
        second_row.write(cell, second + 1);
    }

    table watched {
        key = { meta.vrf: ternary; meta.zone: ternary; meta.sampled: ternary; }
        actions = { watch; }
        size = 256;
    }
    apply {
        if (watched.apply().hit) {
            count_first();
            count_second();
            if (first > 1000 && second > 1000) {
                heavy.count((bit<32>) meta.rule);
            }
        }
    }
}

// Routes by hosts and then by prefixes, over equal-cost paths. A route may also lead into another VRF.
control Route(PACKET)(SETTINGS) {
    action via(bit<12> next_hop) { meta.next_hop = next_hop; }
    action via_group(bit<12> pool) { meta.pool = pool; }
    action leak(bit<10> vrf) { meta.vrf = vrf; }

    table hosts4 {
        key = { meta.vrf: exact; hdr.ipv4.dst: exact; }
        actions = { via; via_group; }
        size = 16 * capacity;
    }
    table hosts6 {
        key = { meta.vrf: exact; hdr.ipv6.dst: exact; }
        actions = { via; via_group; }
        size = 8 * capacity;
    }
    table prefixes4 {
        key = { meta.vrf: exact; hdr.ipv4.dst: lpm; }
        actions = { via; via_group; leak; }
        size = 4 * capacity;
    }
    table prefixes6 {
        key = { meta.vrf: exact; hdr.ipv6.dst: lpm; }
        actions = { via; via_group; leak; }
        size = capacity;
    }
    table members {
        key = {
            meta.pool: exact;
            hdr.ipv4.src: selector; hdr.ipv6.src: selector; meta.src_port: selector; meta.dst_port: selector;
        }
        actions = { via; }
        implementation = action_selector(HashAlgorithm.crc16, 32w4096, 32w14);
    }
    apply {
        meta.pool = 0;
        if (HAS(ipv4)) {
            if (hosts4.apply().miss) { prefixes4.apply(); }
            hdr.ipv4.ttl = hdr.ipv4.ttl |-| 1;
        }
        if (HAS(ipv6)) {
            if (hosts6.apply().miss) { prefixes6.apply(); }
            hdr.ipv6.ttl = hdr.ipv6.ttl |-| 1;
        }
        if (meta.pool != 0) {
            members.apply();
        }
    }
}

// Ends ingress: drops what was denied, routes what no function has routed, and picks the port.
control Forward(PACKET)(SETTINGS) {
    action via(bit<12> next_hop) { meta.next_hop = next_hop; }
    action send(bit<9> port) { std.egress_spec = port; }
    action drop() { mark_to_drop(std); exit; }

    table routes4 {
        key = { hdr.ipv4.dst: lpm; }
        actions = { via; drop; }
        default_action = drop;
        size = 4 * capacity;
    }
    table routes6 {
        key = { hdr.ipv6.dst: lpm; }
        actions = { via; drop; }
        default_action = drop;
        size = capacity;
    }
    table next_hops {
        key = { meta.next_hop: exact; }
        actions = { send; drop; }
        default_action = drop;
        size = 4096;
    }
    apply {
        if (meta.denied == 1) {
            drop();
        } else if (meta.next_hop == 0) {
            if (hdr.ipv6.isValid()) { routes6.apply(); } else { routes4.apply(); }
        }
        next_hops.apply();
    }
}
