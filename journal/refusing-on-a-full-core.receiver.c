// The least CPU that refusing can take: read 340 KB bodies from loopback, look at each byte once, and reply.
// gcc -O2 -mavx2 -o receiver THIS.c && ./receiver
#include <arpa/inet.h>
#include <immintrin.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { BODY = 340000, PIECE = 65536, REPLY = 200, BODIES = 560, ROUNDS = 4 };
static char bytes[BODY];

static double cpu_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

static long marks(long length) {
    long count = 0;
    for (long at = 0; at < length; at += 32) {
        __m256i block = _mm256_loadu_si256((void *) (bytes + at));
        __m256i found = _mm256_cmpeq_epi8(block, _mm256_set1_epi8('\n'))
                | _mm256_cmpeq_epi8(block, _mm256_set1_epi8('y'))
                | _mm256_cmpeq_epi8(block, _mm256_set1_epi8('\\'));
        count += __builtin_popcount(_mm256_movemask_epi8(found));
    }
    return count;
}

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *) &address, size);
    getsockname(listener, (void *) &address, &size);
    listen(listener, 1);
    if (fork() == 0) {
        int out = socket(AF_INET, SOCK_STREAM, 0);
        connect(out, (void *) &address, size);
        for (int body = 0; body < ROUNDS * BODIES; body++) {
            send(out, bytes, BODY, 0);
            recv(out, bytes, REPLY, 0);
            usleep(3000);
        }
        return 0;
    }
    int in = accept(listener, NULL, NULL);
    volatile long found = 0;
    for (int round = 0; round < ROUNDS; round++) {
        double began = cpu_ns();
        for (int body = 0; body < BODIES; body++) {
            for (long got = 0, piece; got < BODY; got += piece) {
                piece = recv(in, bytes, PIECE, 0);
                found += round % 2 ? marks(piece) : 0;
            }
            send(in, bytes, REPLY, 0);
        }
        printf("%s: %.2f ns a byte\n", round % 2 ? "and look" : "receive", (cpu_ns() - began) / BODIES / BODY);
    }
}
