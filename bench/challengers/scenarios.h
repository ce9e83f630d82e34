#pragma once
#include <cmath>
#include <deque>
#include <fstream>
#include <string>
#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/test_population.h"
using namespace coreset;
struct Population {
  std::string kind;
  bool slow;
  size_t k, d;
  uint64_t seed;
  Matrix means, velocities, fields;
  std::vector<double> ends;
  std::vector<float> normal, scales;
  Matrix real;
  Population(std::string name, size_t k, size_t d, uint64_t seed) : k(k), d(d), seed(seed) {
    slow = name.ends_with("-slow");
    kind = slow ? name.substr(0, name.size() - 5) : name;
    RandomStream r{seed, 77};
    normal.resize(1 << 16);
    for (auto& v : normal) v = r.draw_normal();
    for (Matrix* m : {&means, &velocities, &fields}) {
      *m = Matrix(2 * k, d);
      for (float& v : m->get_mutable_view().get_values()) v = r.draw_normal();
    }
    for (size_t i = 0; i < 2 * k; ++i) {
      auto f = fields.get_row(i);
      if (2 * k <= d) {
        std::ranges::fill(f, 0);
        f[i] = 1;
      } else
        unit(f);
    }
    double s = 0;
    for (size_t i = 1; i <= 2 * k; ++i) ends.push_back(s += 1.0 / i);
    for (size_t i = 1; i <= d; ++i) scales.push_back(std::pow(i, -0.4));
    if (kind.starts_with("real")) {
      std::ifstream f("real.f32", std::ios::binary | std::ios::ate);
      size_t n = f.tellg() / 4 / d;
      f.seekg(0);
      real = Matrix(n, d);
      f.read((char*)real.get_mutable_view().data, n * d * 4);
    }
  }
  static void unit(std::span<float> x) {
    float n = std::sqrt(compute_squared_norm(x));
    for (auto& v : x) v /= n;
  }
  WeightedPoints draw(int day, size_t n, uint64_t stream) const {
    double ph = std::clamp(slow ? day / 56.0 : (double)day, 0.0, 1.0);
    bool peak = kind == "peak" && day >= 8 && day <= 11;
    if (peak) n *= 3;
    double strength = kind == "arrive" ? ph : kind == "expire" ? 1 - ph : kind == "burst" ? 28.0 * (day == 8) : 0;
    size_t extra = n / 10 * strength;
    WeightedPoints rows{Matrix(n + extra, d), std::vector<double>(n + extra, 1)};
    run_parallel_blocks(n + extra, 256, [&](size_t b, size_t e) {
      for (size_t i = b; i < e; ++i) {
        RandomStream r{seed, stream, (uint64_t)(day + 1000), i};
        auto x = rows.points.get_row(i);
        for (size_t j = 0; j < d; j += 4) {
          uint64_t bits = r.draw_bits();
          for (size_t t = j; t < std::min(d, j + 4); ++t, bits >>= 16) x[t] = normal[bits & 65535];
        }
        size_t a = r.draw_index(k), c = r.draw_index(k);
        if (kind == "gauss") continue;
        if (kind.starts_with("real")) {
          size_t m = real.get_row_count();
          size_t row = kind == "realshift" && r.draw_uniform() > ph ? r.draw_index(m / 2)
                       : kind == "realshift"                        ? m / 2 + r.draw_index(m / 2)
                                                                    : r.draw_index(m);
          for (size_t j = 0; j < d; ++j) x[j] = real.get_row(row)[j] + 0.02f * x[j];
          continue;
        }
        if (kind == "shares") {
          x[0] += r.draw_uniform() < 0.5 - 0.3 * ph ? 6 : -6;
          continue;
        }
        if (kind == "topics" || kind == "strongtopics") {
          double v = (kind == "topics" ? 2.74 : 5) * std::log(k) / d;
          float p = std::sqrt(1 + v * (1 - ph)), q = std::sqrt(v * ph);
          for (size_t j = 0; j < d; ++j) x[j] = p * x[j] + q * means.get_row(a)[j];
          continue;
        }
        if (kind == "columns") {
          for (size_t j = d * 3 / 4; j < d; ++j) x[j] *= 1.5 * ph;
          continue;
        }
        if (kind == "fields" || kind == "hidden") {
          double amp = kind == "fields" ? 0.8 + 0.45 * ph : 1.25, sh = kind == "fields" ? 1 : ph;
          float p = amp * std::sqrt(sh), q = amp * std::sqrt((1 - sh) / d);
          for (size_t j = 0; j < d; ++j)
            x[j] = fields.get_row(a)[j] + p * fields.get_row(k + c)[j] + q * x[j] + 1e-3f * x[j];
          continue;
        }
        size_t l = std::ranges::upper_bound(ends, r.draw_uniform() * ends.back()) - ends.begin();
        float v = kind == "drift" ? 0.5 * ph : 0;
        for (size_t j = 0; j < d; ++j)
          x[j] = (x[j] + 0.7f * means.get_row(l)[j] + v * velocities.get_row(l)[j]) * scales[j];
        unit(x);
        if (kind == "cluster" && i < n / 100)
          for (size_t j = 0; j < d; ++j) x[j] += ph * 10 * fields.get_row(0)[j];
        if (kind == "unit_up") x[0] *= std::pow(30, ph);
        if (kind == "unit_down") x[0] *= std::pow(30, 1 - ph);
        if (i >= n) {
          rows.weights[i] = 1 / 40.0;
          for (size_t j = 0; j < d; ++j) x[j] += 14 / std::sqrt(d) * normal[r.draw_bits() & 65535];
        }
        if (peak)
          for (auto& t : x) t *= 1.5;
      }
    });
    return rows;
  }
};
inline WeightedPoints concat(const std::deque<WeightedPoints>& days) {
  size_t n = 0;
  for (auto& p : days) n += p.weights.size();
  WeightedPoints o{Matrix(n, days[0].points.get_dimension())};
  for (auto& p : days) {
    copy_rows(p.points, o.points.get_mutable_view().slice_rows(o.weights.size(), p.weights.size()));
    o.weights.append_range(p.weights);
  }
  return o;
}
inline double cost_of(const WeightedPoints& r, Float64MatrixView c) {
  auto a = find_nearest_centers(r.points, c);
  double s = 0;
  for (size_t i = 0; i < r.weights.size(); ++i) s += r.weights[i] * a.costs[i];
  return s;
}
inline WeightedPoints window(const Population& p, int night, size_t per_day, uint64_t stream) {
  std::deque<WeightedPoints> d;
  for (int i = night - 27; i <= night; ++i) d.push_back(p.draw(i, per_day, stream));
  return concat(d);
}
inline WeightedPoints test_rows(const Population& p, int night) {
  return window(p, night, std::max<size_t>(4000, 10 * p.k), 2);
}
