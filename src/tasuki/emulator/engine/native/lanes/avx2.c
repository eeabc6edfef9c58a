/* The engine for processors with AVX2. */
#include "../machine.h"
#ifdef HAS_WIDE_ENGINES
#pragma GCC target("avx2,bmi,bmi2,lzcnt,movbe,popcnt")
#define WORDS 4
#define ENGINE AVX2_ENGINE
#include "interpreter.h"
#endif
