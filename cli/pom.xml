<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridshed</groupId>
    <artifactId>gridshed</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>gridshed-cli</artifactId>
  <description>The gridshed command and the distribution</description>

  <dependencies>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-region</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-center</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath.txt</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
