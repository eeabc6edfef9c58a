/* What waits for a link. tasuki.forwarding.machine.outbox is the twin, and says how deployments share a link. */
#pragma once
#include "records.h"

/* A share has a part for demand, and one for backups. */
enum { SHARE_PARTS = 2 };
/* A little longer than tasuki.emulator.node.capacity leaves between two looks. */
static const double LOOK_EVERY_S = 0.085;

typedef enum { PASSABLE, ORDINARY, EXPRESS } Lane;

/* A piece, or else a message as its whole frame, which has no origins. Its bytes follow it in memory. */
typedef struct Item {
    struct Item *next, *previous;
    Frame origins, body;
    u64 generation;       /* a message's, or 0 */
    size_t charged_bytes; /* the credit that it waits for */
    Lane lane;
} Item;

static inline bool is_piece(Item *item) {
    return item->origins.length;
}

/* One deployment's. A deployment is known by a number, which is 0 for none. */
typedef struct {
    i64 deployment;
    Item *first, *last, *last_not_passable;
    size_t size_bytes, packet_bytes;
    double share[SHARE_PARTS], owed_bytes[SHARE_PARTS];
    u64 turn;
} DeploymentQueue;

/* While it is empty, it is all zeros. The first of its `queues` is that of no deployment. */
typedef struct {
    Buffer queues;
    size_t count, size_bytes, packet_bytes;
    u64 turn;
    double since;
    double due_at, look_at; /* when it may send more with no event, and when Python is next to see it */
    bool is_short; /* The link had no credit left when it last sent. */
} Outbox;

/* One generation's entries here. `reservations` has a `Reservation` for each link that has one. */
typedef struct {
    u64 generation;
    i64 deployment;
    unsigned first_tag, tag_count;
    Buffer reservations;
} Sender;

typedef struct {
    i64 link;
    double bytes_per_s[SHARE_PARTS];
} Reservation;

/* How many pieces of one entry are in outboxes, and whether Python is to hear when none is. */
typedef struct {
    u32 pieces : 31, is_awaited : 1;
} Unsent;
