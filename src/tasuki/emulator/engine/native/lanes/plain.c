/* The engine for any processor. */
#define WORDS 2
#define ENGINE PLAIN_ENGINE
#include "interpreter.h"
