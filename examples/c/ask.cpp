// A client in C++, for the service in shout.c.
//
//     c++ -std=c++17 ask.cpp -I../../crates/c/include -L../../target/release -loncue_c -o ask
//     ./ask secret 127.0.0.1:7400 loud "hello there"
#include <iostream>
#include <memory>
#include <stdexcept>
#include <string>

#include "oncue.h"

template <typename T>
auto own(T *pointer, void (*release)(T *)) {
    if (!pointer) throw std::runtime_error(oncue_error());
    return std::unique_ptr<T, void (*)(T *)>(pointer, release);
}

int main(int count, char **arguments) try {
    if (count < 5) throw std::runtime_error("usage: ask SECRET HOSTS METHOD TEXT [TRACEPARENT]");
    auto client = own(oncue_client_new("0.0.0.0:0", arguments[1]), oncue_client_free);
    client = own(oncue_client_with_timeout_us(client.get(), 30'000'000), oncue_client_free);
    if (count > 5) {
        oncue_client *traced = oncue_client_with_trace(client.get(), arguments[5], nullptr);
        client = own(traced, oncue_client_free);
    }
    auto shard = own(oncue_shard_new(client.get(), arguments[2]), oncue_shard_free);

    const oncue_method *method = oncue_method_read("shout", arguments[3]);
    std::string request = arguments[4];
    oncue_bytes bytes;
    auto outcome =
        oncue_call(client.get(), shard.get(), method, {request.data(), request.size()}, &bytes);
    std::string answer(static_cast<const char *>(bytes.data), bytes.size);
    oncue_bytes_free(bytes);

    if (outcome == ONCUE_BUSY) throw std::runtime_error("busy; check that shout is attached");
    if (outcome == ONCUE_TIMEOUT) {
        throw std::runtime_error("no answer; check the hosts and the secret");
    }
    if (outcome == ONCUE_ERROR) throw std::runtime_error(answer);
    std::cout << answer << '\n';
} catch (const std::exception &error) {
    std::cerr << "ask: " << error.what() << '\n';
    return 1;
}
