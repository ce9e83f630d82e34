// An experiment, which no target builds: link it with coreset_algorithm. Runs chains of warm jobs in memory.
//   compare_challengers SCENARIO K DIMENSION NIGHTS SEED POLICY...
// POLICY is `none`, `full`, or TYPE,DAYS,ROWS_PER_CENTER,MODE,REFITS_WARM,IS_CALIBRATED. TYPE `s` is a short cold
// solve, and `p` is two persistent minibatch challengers. The scenarios `real` and `realshift` read float32 rows from
// real.f32.
#include <ctime>
#include <map>
#include <sstream>
#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/solver_relocation.h"
#include "algorithm/solver/solver_starts.h"
#include "algorithm/solver/test_job.h"
#include "scenarios.h"
double cpu() { return clock() / 1e6; }
double envd(const char* n, double v) {
  auto s = getenv(n);
  return s ? atof(s) : v;
}
size_t K;
bool COS;
double CORE = envd("CORE", 300);
struct Night {
  std::deque<WeightedPoints> tr, va;
  WeightedPoints train, valid, core;
  int n;
  // rows of the coreset in [a,b) of the newest `days`
  WeightedPoints part(const std::deque<WeightedPoints>& src, int days, double a, double b) const {
    std::deque<WeightedPoints> o;
    for (int i = 28 - days; i < 28; ++i) {
      auto& p = src[i];
      size_t m = p.weights.size();
      size_t step = 7919;
      std::vector<size_t> idx;
      for (size_t j = a * m * CORE / 1400; j < b * m * CORE / 1400; ++j) idx.push_back(j * step % m);
      WeightedPoints q{gather_rows(p.points.get_view(), idx)};
      for (auto j : idx) q.weights.push_back(p.weights[j]);
      o.push_back(std::move(q));
    }
    return concat(o);
  }
};
struct Cmp {
  double gain, se;
};
Cmp compare(const WeightedPoints& v, Float64MatrixView inc, Float64MatrixView riv) {
  auto a = find_nearest_centers(v.points, inc), b = find_nearest_centers(v.points, riv);
  double s = 0, t = 0, q = 0;
  size_t n = v.weights.size();
  for (size_t i = 0; i < n; ++i) {
    double x = v.weights[i] * (a.costs[i] - b.costs[i]);
    s += x;
    q += x * x;
    t += v.weights[i] * b.costs[i];
  }
  return {s / t, std::sqrt(std::max(0.0, q - s * s / n)) / t};
}
Float64Matrix refit(const WeightedPoints& r, Float64MatrixView c) {
  Clustering cl(r, COS);
  cl.update(c);
  return cl.compute_best_centers().means;
}
Float64Matrix short_solve(const WeightedPoints& r, uint64_t seed, int mode) {
  RandomStream rs{seed};
  if (mode == 2) return solve_kmeans(r, {.k = K, .seed = seed, .is_cosine = COS}).clusters.means;
  Solution s{.clusters = {.means = resize_centers(seed_centers_greedily(r, K, 2, rs), K)}};
  LocalSearch ls(r, std::move(s), rs, COS);
  ls.relocate_centers();
  if (mode == 1) ls.anneal_centers(10);
  return ls.get_solution().clusters.means;
}
void steps(const Night& N, int days, Float64Matrix& c, int first, int count, bool copy) {
  WeightedPoints h[2] = {N.part(N.tr, days, 0, 3.5 / days), N.part(N.tr, days, 3.5 / days, 7.0 / days)};
  Clustering cl[2] = {Clustering(h[0], COS), Clustering(h[1], COS)};
  for (int s = first + 1; s <= first + count; ++s) {
    auto& a = cl[s % 2];
    auto& b = cl[1 - s % 2];
    a.update(c);
    b.update(c);
    double z = copy ? 0.5 : std::clamp(8.0 / s, 0.25, 1.0);
    std::vector<RelocationEstimate> e(K);
    update_confirmed_estimates(a, b, s, e);
    for (size_t i = 0; i < K; ++i) {
      auto x = c.get_row(i);
      for (size_t j = 0; j < x.size(); ++j) x[j] += z * (a.get_clusters().means.get_row(i)[j] - x[j]);
    }
    apply_relocations(e, {}, c);
    for (size_t i = 0; i < K; ++i) a.round_cluster_center(i, c.get_row(i));
  }
}
struct Policy {
  std::string name;
  char type;
  int days = 7;
  double rows = 32;
  int mode = 0, like = 0, calibrated = 0;
  Float64Matrix centers, a, b;
  int age = 0;
  double base = 0, worst = 0, labels = 0, work = 0;
  int over = 0, colds = 0, wins = 0;
  std::string trace;
};
int main(int argc, char** a) {
  set_thread_count(envd("T", 1));
  K = atoi(a[2]);
  size_t d = atoi(a[3]);
  int nights = atoi(a[4]);
  Population p(a[1], K, d, atoi(a[5]));
  COS = p.kind == "cosine";
  bool V = envd("V", 0);
  std::vector<Policy> ps;
  for (int i = 6; i < argc; ++i) {
    Policy q{a[i], a[i][0]};
    sscanf(a[i] + 1, ",%d,%lf,%d,%d,%d", &q.days, &q.rows, &q.mode, &q.like, &q.calibrated);
    ps.push_back(q);
  }
  Night N;
  size_t per = 1400 * K / 28;
  auto add = [&](int day) {
    N.tr.push_back(p.draw(day, per * 7 / 8, 3));
    N.va.push_back(p.draw(day, per / 8, 4));
  };
  for (int i = -28; i < 0; ++i) add(i);
  SolverOptions o{.k = K, .seed = 1, .is_cosine = COS};
  for (int n = 0; n <= nights; ++n) {
    N.tr.pop_front();
    N.va.pop_front();
    add(n);
    N.n = n;
    N.train = concat(N.tr);
    N.valid = concat(N.va);
    {
      std::deque<WeightedPoints> s;
      for (int i = 0; i < 16; ++i) s.push_back(N.part(N.tr, 28, i / 16.0, (i + 1) / 16.0));
      N.core = concat(s);
    }
    MemorySampler sampler(N.core);
    auto run = [&](Float64Matrix init) {
      return refine_on_regions(N.train, solve_coreset(sampler, o, {.centers = init}), COS,
                               convert_matrix<float>(init.get_view()))
          .clusters.centers;
    };
    Float64Matrix cold;
    auto get_cold = [&]() -> Float64Matrix& {
      if (!cold.get_row_count()) cold = run({});
      return cold;
    };
    std::vector<std::pair<Float64Matrix, Float64Matrix>> memo;
    auto test = test_rows(p, n);
    double ref = cost_of(test, get_cold());
    if (V) printf("%2d", n);
    for (auto& q : ps) {
      Float64Matrix prev = q.centers, w;
      if (n == 0)
        w = get_cold();
      else {
        auto it = std::ranges::find_if(memo, [&](auto& m) { return m.first == prev; });
        if (it == memo.end()) {
          memo.emplace_back(prev, run(prev));
          it = memo.end() - 1;
        }
        w = it->second;
      }
      double t0 = cpu();
      bool fire = q.type == 'f';
      std::vector<Float64Matrix> rivals;
      WeightedPoints rows, val;
      if (q.type == 's' || q.type == 'p') {
        val = N.part(N.va, q.days, 0, 1);
        rows = N.part(N.tr, q.days, 0,
                      q.type == 'p' ? 7.0 / q.days : std::min(1.0, q.rows / (CORE * 7 / 8 * q.days / 28)));
      }
      if (q.type == 's') rivals.push_back(short_solve(rows, n, q.mode));
      if (q.type == 'p') {
        if (q.age % 7 == 0) {
          RandomStream rs{(uint64_t)n};
          q.a = resize_centers(seed_centers_greedily(N.part(N.tr, q.days, 0, 1.75 / q.days), K, 1, rs), K);
        }
        if (q.age == 0) q.b = w;
        steps(N, q.days, q.a, q.age % 7 * 4, 4, false);
        steps(N, q.days, q.b, 0, 8, true);
        ++q.age;
        rivals = {refit(rows, q.a), refit(rows, q.b)};
      }
      auto score = [&](const Float64Matrix& w) {
        Cmp best{-1e9, 0};
        for (auto& r : rivals) {
          Cmp c = compare(val, q.like ? refit(rows, w) : w, r);
          if (c.gain > best.gain) best = c;
        }
        return best;
      };
      Cmp c{};
      if (!rivals.empty()) {
        c = score(w);
        fire = c.gain - (q.calibrated ? std::min(0.0, q.base) : 0) > std::max(0.004, envd("Z", 2) * c.se);
        if (n == 0)
          q.base = c.gain;
        else
          q.base += envd("AVG", 0.3) * (c.gain - q.base) * (c.gain < q.base);
      }
      q.work += cpu() - t0;
      char mark = '.';
      if (fire && n) {
        ++q.colds;
        mark = 'c';
        Cmp f = compare(N.valid, w, get_cold());
        if (f.gain > std::clamp(2 * f.se, 0.004, 0.01)) {
          w = get_cold();
          ++q.wins;
          mark = 'W';
          q.b = w;
        }
        if (!rivals.empty()) q.base = score(w).gain;
      }
      q.centers = w;
      if (!n) continue;
      double r = cost_of(test, w) / ref;
      if (r > q.worst) q.worst = r;
      q.over += r > 1.01;
      if (r > 1.01) mark = mark == '.' ? '!' : 'X';
      q.trace += mark;
      if (mark != 'W') q.labels += measure_changed_share(test, prev, w);
      if (V) printf(" | %.3f %+.3f~%.3f %c", r, c.gain, c.se, mark);
    }
    if (V) {
      puts("");
      fflush(stdout);
    }
  }
  printf("%s k=%zu d=%zu\n", a[1], K, d);
  for (auto& q : ps)
    printf("  %-16s %.4f over=%2d cold=%2d wins=%2d labels=%.2f%% cpu=%.3f %s\n", q.name.c_str(), q.worst, q.over,
           q.colds, q.wins, 100 * q.labels / nights, q.work / nights, q.trace.c_str());
}
