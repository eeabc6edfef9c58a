/* Keeps the loop's outlets, and moves packets that wait in one to another. */
#include "outlets.h"

Outlet *open_outlet(Loop *self, Exit *exit) {
    size_t place = 0;
    while (place < self->outlet_count && self->outlets[place].number != exit->outlet)
        place++;
    if (place == self->outlet_room) {
        self->outlets = resized(self->outlets, ++self->outlet_room * sizeof(Outlet));
        self->outlets[place] = (Outlet){0};
    }
    Outlet *outlet = &self->outlets[exit->place = place];
    if (place < self->outlet_count)
        return outlet;
    Buffer room = self->lend_room ? self->lend_room(self->datapath, exit->outlet) : (Buffer){0};
    if (room.is_lent)
        outlet->set_aside = outlet->records, outlet->records = room;
    outlet->number = exit->outlet;
    self->outlet_count++;
    return outlet;
}

void loop_clear_outlet(Loop *self, Outlet *outlet) {
    empty_outlet(outlet);
    Outlet cleared = *outlet;
    *outlet = self->outlets[--self->outlet_count];
    self->outlets[self->outlet_count] = cleared;
}

void loop_shrink(Loop *self) {
    for (size_t place = self->outlet_count; place < self->outlet_room; place++) {
        release(&self->outlets[place].records);
        release(&self->outlets[place].origins);
    }
    release(&self->marked);
}

/* Gates */

Outlet *loop_find_outlet(Loop *self, i64 number) {
    for (size_t place = 0; place < self->outlet_count; place++)
        if (self->outlets[place].number == number)
            return &self->outlets[place];
    return NULL;
}

void loop_put_back(Loop *self, i64 outlet, Frame records, Frame origins) {
    const Origin *origin = (const Origin *)origins.bytes, *end = origin + origins.length / sizeof(Origin);
    Frame packet;
    for (u16 tag; origin < end && next_record(&records, &tag, &packet); origin++)
        add_packet(open_outlet(self, &(Exit){.outlet = outlet}), tag, packet, *origin);
}

/* Python gets a packet that does not fit its link, or whose entry holds its packets and so shows no exits. */
void loop_let_out(Loop *self, Frame records, const Origin *origin) {
    Frame packet;
    for (u16 tag; next_record(&records, &tag, &packet); origin++) {
        Rule *rule = *find_rule(self, origin->tag);
        Exit *gate = rule ? find_exit(rule, origin->group) : NULL;
        bool has_exit = gate && gate->outlet >= GATE_OUTLETS && gate + 1 < rule->exits + rule->exit_count;
        if (has_exit && (i64)packet.length <= gate[1].most_bytes) {
            mark_counted(self, rule);
            leave(self, rule, gate + 1, packet, (Label){tag & EXCESS, origin->revision, origin->mark});
        } else
            add_packet(open_outlet(self, &(Exit){.outlet = NO_ROUTE_OUTLET}), tag, packet, *origin);
    }
}

/* Failing over */

Rule *rule_with_tag(Loop *self, i64 tag) {
    Rule *found = *find_rule(self, tag);
    for (size_t i = 0; i < BUCKET_COUNT && !found; i++)
        for (found = self->buckets[i]; found && found->tag != tag;)
            found = found->next;
    return found;
}

/* Sends a packet to the first live exit of its group. False if there is none. */
static bool take_backup(Loop *self, Buffer dead, i64 outlet, Origin origin, Frame packet, u16 excess) {
    Rule *rule = rule_with_tag(self, origin.tag);
    Exit *taken = NULL;
    for (size_t i = 0; rule && i < rule->exit_count; i++) {
        Exit *exit = &rule->exits[i];
        if (exit->group != origin.group)
            continue;
        if (exit->outlet == outlet)
            taken = exit;
        else if (taken && !is_among(dead, exit->outlet)) {
            mark_counted(self, rule);
            taken->departures--;
            leave(self, rule, exit, packet, (Label){excess, origin.revision, origin.mark});
            return true;
        }
    }
    return false;
}

static void fail_over(Loop *self, Outlet *outlet, Buffer dead) {
    Outlet failed = *outlet;
    outlet->records = outlet->origins = (Buffer){0};
    loop_clear_outlet(self, outlet);
    Frame rest = contents(failed.records), packet;
    Origin *origin = (Origin *)failed.origins.bytes;
    for (u16 tag; next_record(&rest, &tag, &packet); origin++)
        if (!take_backup(self, dead, failed.number, *origin, packet, tag & EXCESS))
            add_packet(open_outlet(self, &(Exit){.outlet = failed.number}), tag, packet, *origin);
    release(&failed.records);
    release(&failed.origins);
}

void loop_fail_over(Loop *self, Buffer dead) {
    FOR_EACH(i64, number, dead)
        for (size_t place = 0; place < self->outlet_count; place++)
            if (self->outlets[place].number == *number) {
                fail_over(self, &self->outlets[place], dead);
                break;
            }
}
