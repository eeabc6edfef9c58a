/* The engine for processors with AVX-512. */
#include "../machine.h"
#ifdef HAS_WIDE_ENGINES
#pragma GCC target("avx512f,avx512bw,avx512dq,avx512vl,bmi,bmi2,lzcnt,movbe,popcnt")
#define WORDS 8
#define ENGINE AVX512_ENGINE
#include "interpreter.h"
#endif
