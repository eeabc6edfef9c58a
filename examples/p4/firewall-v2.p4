// The firewall with one more table: sources get a reputation, which can block them or lower their class.
// It is looked up early and used last, so its value must cross from switch to switch.

#define WITH_REPUTATION
#include "firewall.p4"
